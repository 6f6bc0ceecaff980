//! The cluster's [`Health`] as Prometheus metrics, from which the alerts in `deploy/` are raised.

use gridlog_log_client::admin::health::{Health, Trouble};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::exposition::{encode, escape};

/// A trouble's detail is left out. It changes, and each change would start a new alert.
pub fn render(health: &Health, nodes_answering: usize) -> String {
    let troubles = Family::<_, Gauge>::default();
    for Trouble { kind, severity, subjects, remedy, .. } in &health.troubles {
        for subject in subjects {
            let labels = [
                ("kind", kind.to_string()),
                ("severity", severity.to_string()),
                ("subject", escape(subject)),
                ("remedy", escape(remedy)),
            ];
            troubles.get_or_create(&labels).set(1);
        }
    }
    let gauge = |value: usize| {
        let gauge: Gauge = Gauge::default();
        gauge.set(value as i64);
        gauge
    };
    let mut registry = Registry::with_prefix("gridlog");
    registry.register("trouble", "One for each trouble and subject", troubles);
    let help = "0 if all is well, 1 if it needs attention, 2 if it needs it at once";
    registry.register("health", help, gauge(health.severity as usize));
    registry.register("nodes_answering", "Nodes that answered this one", gauge(nodes_answering));
    encode(&registry)
}
