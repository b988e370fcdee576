export { launchChromium } from "./chromium.js";
export { type ClusterOptions, ROOT_DIRECTORY, startCluster, type TestCluster, type TestNode } from "./cluster.js";
export { listenOnFreePort, reservePorts } from "./ports.js";
export { repeatUntilStopped, waitUntil } from "./polling.js";
export { countPartitionsByInstance } from "./partitions.js";
export { requireFailure, testExpectedFailure } from "./expected-failure.js";
