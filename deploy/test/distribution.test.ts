import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { after, test } from "node:test";
import { reservePorts, startCluster } from "@callswitch/testing";
import { readRepositoryFile, runCommand } from "./support.js";

const DOCUMENTED_DIRECTORY = "/opt/callswitch";

const directory = mkdtempSync(join(tmpdir(), "callswitch-distribution-"));
after(() => rmSync(directory, { recursive: true }));
const archiveFile = runCommand(["scripts/package"]);
runCommand(["tar", "--extract", "--file", archiveFile], { cwd: directory });
const installDirectory = join(directory, basename(archiveFile, ".tar.gz"));

function readCodeBlock(path: string, language: string): string {
  return new RegExp("```" + language + "\n(.*?)```", "s").exec(readRepositoryFile(path))![1]!;
}

test("the archive runs the demo outside the checkout", async () => {
  const { basePort } = await reservePorts();
  const output = runCommand([join(installDirectory, "callswitch"), "demo", `--base-port=${basePort}`], {
    cwd: directory,
  });
  assert.match(output, /PASSED/);
});

test("the systemd unit is valid", () => {
  const unitFile = join(installDirectory, "deploy/systemd/callswitch@.service");
  writeFileSync(unitFile, readFileSync(unitFile, "utf8").replace(DOCUMENTED_DIRECTORY, installDirectory));
  assert.equal(runCommand(["systemd-analyze", "verify", "--recursive-errors=no", unitFile]), "");
});

test("the README's Java snippet runs in an empty Java 17 project with the archive's SDK", async (context) => {
  const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
  context.after(() => cluster.stop());
  mkdirSync(join(directory, "src/main/java"), { recursive: true });
  writeFileSync(
    join(directory, "src/main/java/Greeter.java"),
    readCodeBlock("README.md", "java").replace("http://127.0.0.1:7407", cluster.gatewayUrls[0]!),
  );
  writeFileSync(
    join(directory, "pom.xml"),
    `<project>
      <modelVersion>4.0.0</modelVersion>
      <groupId>example</groupId><artifactId>greeter</artifactId><version>1</version>
      ${readCodeBlock("docs/installation.md", "xml").replace(DOCUMENTED_DIRECTORY, installDirectory)}
    </project>`,
  );

  const output = runCommand(["deploy/test/run-java-project", directory], {
    env: { ...process.env, CALLSWITCH_TOKEN: cluster.token },
  });

  assert.deepEqual(output.split("\n"), ["call.created", "leg.ringing", "leg.answered", "leg.hangup", "call.ended"]);
});
