import type { Dashboard, Panel } from "@grafana/grafana-foundation-sdk/dashboard";
import type { Dataquery } from "@grafana/grafana-foundation-sdk/prometheus";

interface PrometheusPanel extends Omit<Panel, "targets"> {
  targets: Omit<Dataquery, "_implementsDataqueryVariant">[];
}

/** Grafana's dashboard model, with every query narrowed to a Prometheus query. */
export interface PrometheusDashboard extends Omit<Dashboard, "panels"> {
  panels: PrometheusPanel[];
}
