import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

test("the launcher passes UTF-8 arguments if no locale is set", () => {
  const result = spawnSync(
    fileURLToPath(new URL("../../callswitch", import.meta.url)),
    ["status", "--cluster=Kündigung"],
    { env: { ...process.env, LANG: undefined, LC_ALL: undefined, LC_CTYPE: undefined }, encoding: "utf8" },
  );

  assert.match(result.stderr, /error: Kündigung does not exist/);
});
