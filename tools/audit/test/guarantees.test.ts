import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

const ROOT_DIRECTORY = join(import.meta.dirname, "../../..");

function listSourceFiles(directory: string): string[] {
  return readdirSync(directory, { withFileTypes: true })
    .filter((entry) => ![".git", "node_modules", "target"].includes(entry.name))
    .flatMap((entry) => {
      const path = join(directory, entry.name);
      return entry.isDirectory() ? listSourceFiles(path) : path;
    });
}

test("every test in the table of promises exists", () => {
  const paths = listSourceFiles(ROOT_DIRECTORY);
  const page = readFileSync(join(ROOT_DIRECTORY, "docs/contributors/tests.md"), "utf8");
  const references = [...page.matchAll(/`(?:([\w/.-]+\.ts)|(\w+Test)(?:\.(\w+))?)`/g)];
  const missing = references.filter(
    ([, fileName, className, methodName = ""]) =>
      !paths.some(
        (path) =>
          path.endsWith(`/${fileName ?? `${className}.java`}`) && readFileSync(path, "utf8").includes(`${methodName}(`),
      ),
  );
  assert.ok(references.length > 0);
  assert.deepEqual(
    missing.map(([reference]) => reference),
    [],
  );
});
