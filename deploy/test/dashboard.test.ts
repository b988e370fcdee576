import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import * as units from "@grafana/grafana-foundation-sdk/units";
import { Ajv } from "ajv";
import { createGenerator } from "ts-json-schema-generator";
import type { PrometheusDashboard } from "./dashboard-type.js";
import { readRepositoryFile } from "./support.js";

const dashboardJson = readRepositoryFile("deploy/grafana/dashboard.json");

test("the dashboard matches the types of Grafana's Foundation SDK", () => {
  const path = fileURLToPath(new URL("dashboard-type.ts", import.meta.url));
  const tsconfig = fileURLToPath(new URL("../tsconfig.json", import.meta.url));
  const schema = createGenerator({ path, tsconfig, skipTypeCheck: true }).createSchema("PrometheusDashboard");
  const validateDashboard = new Ajv({ allErrors: true, allowUnionTypes: true }).compile(schema);

  assert.ok(validateDashboard(JSON.parse(dashboardJson)), JSON.stringify(validateDashboard.errors, null, 2));
  for (const name of ["gridPos", "legendFormat", "fixed"]) {
    assert.equal(validateDashboard(JSON.parse(dashboardJson.replace(`"${name}"`, '"unknown"'))), false, name);
  }
});

test("Grafana's Foundation SDK has every panel's type and unit", async () => {
  for (const { type, fieldConfig } of (JSON.parse(dashboardJson) as PrometheusDashboard).panels) {
    assert.ok("PanelBuilder" in (await import(`@grafana/grafana-foundation-sdk/${type}`)), type);
    assert.ok(Object.values<unknown>(units).includes(fieldConfig?.defaults.unit), fieldConfig?.defaults.unit);
  }
});
