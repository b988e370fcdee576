import { after, before, describe } from "node:test";
import { registerCallResultTests } from "./contract/call-results.js";
import { registerCommandTests } from "./contract/commands.js";
import { registerCompressionTests } from "./contract/compression.js";
import { registerCredentialTests } from "./contract/credentials.js";
import { registerOperationTests } from "./contract/operations.js";
import { registerRequestTests } from "./contract/requests.js";
import { registerSlowConsumerTests } from "./contract/slow-consumers.js";
import { registerSubscriptionTests } from "./contract/subscriptions.js";
import { Application } from "./support/application.js";
import { Cluster } from "./support/cluster.js";

describe("the public contract of a local cluster", () => {
  const cluster = new Cluster();
  const api = new Application(cluster);
  before(() => cluster.start());
  after(() => cluster.remove());

  registerCommandTests(api);
  registerCallResultTests(api);
  registerRequestTests(api);
  registerSubscriptionTests(api);
  registerCompressionTests(api);
  registerCredentialTests(api);
  registerSlowConsumerTests(api);
  registerOperationTests(api);
});
