import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { existsSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, dirname, join } from "node:path";
import { after, test } from "node:test";
import { CallswitchClient } from "@callswitch/sdk";
import { reservePorts, startCluster, waitUntil } from "@callswitch/testing";
import { TestProcess } from "../../examples/support/test-fixture.js";
import { readCodeBlock, readRepositoryFile, runCommand } from "./support.js";

const DOCUMENTED_DIRECTORY = "/opt/callswitch";

const directory = mkdtempSync(join(tmpdir(), "callswitch-distribution-"));
after(() => rmSync(directory, { recursive: true }));
const archiveFile = runCommand(["scripts/package"]);
runCommand(["tar", "--extract", "--file", archiveFile], { cwd: directory });
const installDirectory = join(directory, basename(archiveFile, ".tar.gz"));

test("the archive runs the demo outside the checkout", async () => {
  const { basePort } = await reservePorts();
  const output = runCommand([join(installDirectory, "callswitch"), "demo", `--base-port=${basePort}`], {
    cwd: directory,
  });
  assert.match(output, /PASSED/);
});

test("a node of the archive starts from its ahead-of-time cache", async (context) => {
  const launcher = join(installDirectory, "callswitch");
  const { basePort } = await reservePorts();
  const clusterDirectory = join(directory, "cached");
  assert.match(runCommand([launcher, "aot-cache"]), /lib\/node-\d+\.aot/);
  const hosts = ["--switch-hosts=127.0.0.1", "--gateway-hosts=127.0.0.1"];
  runCommand([launcher, "init", ...hosts, `--data-dir=${clusterDirectory}`, `--base-port=${basePort}`]);
  const logFile = join(directory, "classes.log");

  const node = spawn(launcher, ["node", "--config", join(clusterDirectory, "switch-1", "node.yaml")], {
    env: { ...process.env, CALLSWITCH_JAVA_OPTS: `-XX:AOTMode=on -Xlog:class+load:file=${logFile}` },
    stdio: "ignore",
  });
  context.after(() => node.kill("SIGKILL"));

  await waitUntil(
    "the node has a class from the cache",
    () => existsSync(logFile) && readFileSync(logFile, "utf8").includes("NodeServer source: shared objects file"),
  );
});

test("every link of the archive's pages has its target in the archive", () => {
  const pages = readdirSync(installDirectory, { recursive: true, encoding: "utf8" }).filter(
    (path) => path.endsWith(".md") && !path.startsWith("node_modules"),
  );
  const targets = pages.flatMap((page) =>
    [...readFileSync(join(installDirectory, page), "utf8").matchAll(/\]\((?!https?:)([^)#]+)/g)].map((link) =>
      join(dirname(page), link[1]!),
    ),
  );

  assert.ok(targets.includes("examples/queue-router"));
  assert.deepEqual(
    targets.filter((target) => !existsSync(join(installDirectory, target))),
    [],
  );
});

test("an example runs from the archive with its TypeScript SDK", async (context) => {
  const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
  context.after(() => cluster.stop());
  runCommand(["npm", "install", "--prefer-offline", "--no-audit"], { cwd: installDirectory });
  const router = spawn(process.execPath, ["--import=tsx", "examples/queue-router/main.ts", "sales", "a18=2042"], {
    cwd: installDirectory,
    env: { ...process.env, CALLSWITCH_URL: cluster.gatewayUrls[0], CALLSWITCH_TOKEN: cluster.token },
    stdio: ["ignore", "ignore", "inherit"],
  });
  const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
  try {
    const { call_id } = await client.createCall({ type: "incoming", to: "800" });
    await client.sendCommand(call_id, { type: "enqueue", queue: "sales" });

    await waitUntil("a18 has the call", async () => (await client.getSnapshot({ agent_ids: ["a18"] })).call_count > 0);
  } finally {
    router.kill();
    await client.close();
  }
});

function startNodeWithMemory(memory: string, javaOptions: string) {
  return spawnSync(join(installDirectory, "callswitch"), ["node", "--config", "missing.yaml"], {
    env: {
      ...process.env,
      JAVA_TOOL_OPTIONS: `-XX:MaxRAM=${memory}`,
      CALLSWITCH_JAVA_OPTS: `${javaOptions} -XX:+PrintCommandLineFlags`,
    },
    encoding: "utf8",
  });
}

test("a node fits its heap to its memory limit, or names that limit", () => {
  const readHeapMib = (output: string) =>
    ["Initial", "Max"].map((name) =>
      Math.round(Number(new RegExp(`:${name}HeapSize=(\\d+)`).exec(output)![1]) / 2 ** 20),
    );
  const lowered = startNodeWithMemory("1g", "-Xms2g -Xmx3000m");
  assert.deepEqual(readHeapMib(lowered.stdout), [614, 614]);
  assert.match(lowered.stderr, /lowering -Xms from 2048 to 614 MiB, because the memory limit is 1024 MiB/);
  assert.deepEqual(readHeapMib(startNodeWithMemory("2g", "-Xms64m").stdout), [64, 1413]);
  assert.deepEqual(readHeapMib(startNodeWithMemory("64g", "-Xms64m").stdout), [64, 16_384]);

  const refused = startNodeWithMemory("256m", "");
  assert.equal(refused.status, 2);
  assert.match(refused.stderr, /needs 512 MiB of memory, but its limit is 256 MiB/);
});

test("a node's class path in the archive is complete, and has no tool or SDK", () => {
  const result = spawnSync(join(installDirectory, "callswitch"), ["node", "--config", "missing.yaml"], {
    env: { ...process.env, CALLSWITCH_JAVA_OPTS: "-XshowSettings:properties" },
    encoding: "utf8",
  });
  assert.equal(result.status, 2);
  assert.match(result.stderr, /^error: .*missing\.yaml/m);

  const serverJar = /java\.class\.path = (.*)/.exec(result.stderr)![1]!;
  const manifest = runCommand(["unzip", "-p", serverJar, "META-INF/MANIFEST.MF"]).replaceAll("\r\n ", "");
  const jars = /^Class-Path: (.*)/m.exec(manifest)![1]!.split(" ");
  assert.deepEqual(
    jars.filter(
      (jar) =>
        !existsSync(join(installDirectory, "lib", jar)) ||
        /^callswitch-(bench|checker|cli|client|launcher|phones|simulation|sip|testkit|trunk)-/.test(jar),
    ),
    [],
  );
});

test("the systemd unit is valid", () => {
  const unitFile = join(installDirectory, "deploy/systemd/callswitch@.service");
  writeFileSync(unitFile, readFileSync(unitFile, "utf8").replace(DOCUMENTED_DIRECTORY, installDirectory));
  assert.equal(runCommand(["systemd-analyze", "verify", "--recursive-errors=no", unitFile]), "");
});

/** Writes a Maven project with one class and the manual's dependency on the SDK, and returns its directory. */
function createJavaProject(className: string, source: string, parentXml = "", dependencyXml = ""): string {
  const projectDirectory = join(directory, className);
  mkdirSync(join(projectDirectory, "src/main/java"), { recursive: true });
  writeFileSync(join(projectDirectory, `src/main/java/${className}.java`), source);
  const sdkXml = readCodeBlock("docs/operators/installation.md", "xml").replace(DOCUMENTED_DIRECTORY, installDirectory);
  writeFileSync(
    join(projectDirectory, "pom.xml"),
    `<project>
      <modelVersion>4.0.0</modelVersion>${parentXml}
      <groupId>example</groupId><artifactId>example</artifactId><version>1</version>
      ${sdkXml.replace("</dependencies>", `${dependencyXml}</dependencies>`)}
    </project>`,
  );
  return projectDirectory;
}

test("the archive's Java SDK runs on Java 17", async (context) => {
  const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
  context.after(() => cluster.stop());
  const env = { ...process.env, CALLSWITCH_URL: cluster.gatewayUrls[0]!, CALLSWITCH_TOKEN: cluster.token };

  await context.test("with the README's snippet in an empty project", () => {
    const source = readCodeBlock("README.md", "java").replace("http://127.0.0.1:7407", env.CALLSWITCH_URL);

    const output = runCommand(["deploy/test/run-java-project", createJavaProject("Greeter", source), "Greeter"], {
      env,
    });

    assert.deepEqual(output.split("\n"), ["call.created", "leg.ringing", "leg.answered", "leg.hangup", "call.ended"]);
  });

  await context.test("in Spring Boot 3, with compression, no temporary directory and a number of 1,007 digits", () => {
    const group = "<groupId>org.springframework.boot</groupId>";
    const projectDirectory = createJavaProject(
      "BootApplication",
      readRepositoryFile("deploy/test/BootApplication.java"),
      `<parent>${group}<artifactId>spring-boot-starter-parent</artifactId><version>3.5.7</version></parent>`,
      `<dependency>${group}<artifactId>spring-boot-starter-webflux</artifactId></dependency>`,
    );

    const output = runCommand(
      ["deploy/test/run-java-project", projectDirectory, "-Djava.io.tmpdir=pom.xml", "example.BootApplication"],
      { env },
    );

    assert.match(output, /WARN.*Streams are not compressed/);
    assert.equal(output.split("\n").at(-1), `{"attributes":{"number":9.${"9".repeat(997)}E+1006}}`);
  });
});

test("the archive runs the manual's adapter with its trunk SDK, and the manual's SIP configuration", async (context) => {
  const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
  const client = new CallswitchClient({ urls: cluster.gatewayUrls, token: cluster.token });
  const env = { CALLSWITCH_URL: cluster.gatewayUrls[0]!, CALLSWITCH_TOKEN: cluster.token, JAVA_RELEASE: "25" };
  const launcher = join(installDirectory, "callswitch");
  const addTrunk = (name: string) => {
    runCommand([launcher, "add-trunk", name, `--cluster=${cluster.directory}/cluster.json`]);
    return join(cluster.directory, "trunks", name, "trunk.yaml");
  };
  const projectDirectory = createJavaProject("PrintingAdapter", readCodeBlock("docs/adapters/trunk-sdk.md", "java"));
  const pomFile = join(projectDirectory, "pom.xml");
  writeFileSync(pomFile, readFileSync(pomFile, "utf8").replace("client-shaded", "trunk-shaded"));
  const sipFile = join(directory, "sip.yaml");
  const { basePort } = await reservePorts();
  writeFileSync(sipFile, readCodeBlock("docs/adapters/sip.md", "yaml").replace("5060", String(basePort)));
  const adapter = new TestProcess(
    ["deploy/test/run-java-project", projectDirectory, "PrintingAdapter", addTrunk("printer")],
    env,
  );
  const sip = new TestProcess([launcher, "sip", "--trunk-config", addTrunk("sip"), "--config", sipFile], env);
  context.after(async () => {
    await Promise.all([adapter.stop("SIGKILL"), sip.stop("SIGKILL"), client.close()]);
    await cluster.stop();
  });

  const inboundLegId = (await adapter.waitForOutput(/\S+(?= RING)/)).trim();
  const { call_id, leg_id } = await client.createCall({ type: "originate", trunk: "printer", to: "2041" });
  await adapter.waitForOutput(new RegExp(`${leg_id} CONNECT`));
  await client.sendCommand(call_id, { type: "play", text: "Hello" });
  await adapter.waitForOutput(new RegExp(`${leg_id} hears Hello`));
  await adapter.stop();

  const events = await client.getJournal(call_id);
  assert.deepEqual(
    events.slice(1).map(({ type }) => type),
    ["leg.ringing", "leg.answered", "playback.started", "playback.finished", "leg.hangup", "call.ended"],
  );
  assert.equal((await client.getCall(inboundLegId.replace(/-1$/, ""))).status, "ended");
  await sip.waitForOutput(/Listening for SIP/);
});
