//! Prometheus's text format, and the metrics that nodes and gateways both have.

use std::fmt;
use std::time::{Duration, SystemTime};

use gridlog_protocol::latency::Histogram;
use gridlog_protocol::{Formats, Principal, RequestCounters};
use gridlog_transport::tls::Tls;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

pub use crate::monitor::accept_callers;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The text of all that `draw` puts on a page, with `labels` on every metric.
pub fn render(
    labels: &[(&'static str, &str)],
    draw: impl Fn(&mut Page) -> fmt::Result + Send + Sync + 'static,
) -> String {
    let labels = labels.iter().map(|&(name, value)| (name.into(), escape(value).into()));
    let mut registry = Registry::with_labels(labels);
    registry.register_collector(Box::new(Drawing(draw)));
    encode(&registry)
}

/// A label's value as the text format needs it. The library writes values as they are.
pub(crate) fn escape(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n")
}

pub(crate) fn encode(registry: &Registry) -> String {
    let mut page = String::new();
    text::encode(&mut page, registry).expect("a string takes any text");
    classic(&page)
}

/// The library writes only OpenMetrics. Every scraper reads the older format, and `promtool` reads
/// no other. Here they differ in one thing: the older describes a counter by its full name.
fn classic(open_metrics: &str) -> String {
    let family = |text: &str| {
        let name = text.split(' ').next().unwrap_or_default();
        match text.contains(&format!("# TYPE {name} counter")) {
            true => text.replace(&format!("{name} "), &format!("{name}_total ")),
            false => text.to_owned(),
        }
    };
    let families = open_metrics.trim_end_matches("# EOF\n").split("# HELP ").map(family);
    families.collect::<Vec<_>>().join("# HELP ")
}

struct Drawing<F>(F);

impl<F> fmt::Debug for Drawing<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Drawing")
    }
}

impl<F: Fn(&mut Page) -> fmt::Result + Send + Sync + 'static> Collector for Drawing<F> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        self.0(&mut Page(encoder))
    }
}

pub struct Page<'a>(pub(crate) DescriptorEncoder<'a>);

impl Page<'_> {
    pub fn build(&mut self) -> fmt::Result {
        let (name, help) =
            ("gridlog_build_info", "The release, and the log formats that it serves.");
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        let labels = [
            ("version", &gridlog_protocol::version()),
            ("oldest_format", &Formats::SERVED.oldest.to_string()),
            ("newest_format", &Formats::SERVED.newest.to_string()),
        ];
        ConstGauge::new(1i64).encode(family.encode_family(&labels)?)
    }

    pub fn requests(&mut self, name: &str, counters: &RequestCounters) -> fmt::Result {
        let help = "Requests that were answered or refused here.";
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        for ((tenant, operation, outcome), count) in counters.totals() {
            let tenant = tenant.map_or("other".into(), tenant_label);
            let labels = [("tenant", &*tenant), ("operation", operation), ("outcome", outcome)];
            ConstCounter::new(count).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }

    /// When this process's certificate, its authority's and its clients' run out.
    pub fn certificates(&mut self, tls: &Tls) -> fmt::Result {
        let seconds = |time: SystemTime| {
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
        };
        self.gauge(
            "certificate_expiry_seconds",
            "When it runs out, since 1970.",
            seconds(tls.expiry()),
        )?;
        if let Some(expiry) = tls.authority_expiry() {
            self.gauge(
                "authority_expiry_seconds",
                "When its authority runs out.",
                seconds(expiry),
            )?;
        }
        let name = "gridlog_client_certificate_expiry_seconds";
        let help = "When the latest certificate that a client has shown runs out.";
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (tenant, caller) in tls.callers().list() {
            if !tenant.is_node() && !tls.revoked().contains(&caller.name) {
                let labels = [("tenant", tenant_label(tenant))];
                ConstGauge::new(seconds(caller.expiry)).encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }

    pub fn latency(&mut self, stage: &str, times: &Histogram) -> fmt::Result {
        if times.count() == 0 {
            return Ok(());
        }
        let name = format!("gridlog_{stage}_seconds");
        let help = format!("Time for one {}.", stage.replace('_', " "));
        let seconds = |bound: Option<Duration>| bound.map_or(f64::MAX, |it| it.as_secs_f64());
        let buckets: Vec<_> =
            times.buckets().map(|(bound, count)| (seconds(bound), count)).collect();
        let mut family = self.0.encode_descriptor(&name, &help, None, MetricType::Histogram)?;
        family.encode_histogram::<NoLabelSet>(
            times.sum().as_secs_f64(),
            times.count(),
            &buckets,
            None,
        )
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) -> fmt::Result {
        self.metric(&format!("gridlog_{name}"), help, ConstGauge::new(value.into() as f64))
    }

    pub(crate) fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        self.metric(&format!("gridlog_{name}"), help, ConstCounter::new(count))
    }

    pub(crate) fn metric(
        &mut self,
        name: &str,
        help: &str,
        metric: impl EncodeMetric,
    ) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }
}

/// The hash of a tenant's name. Metrics show no more, since anybody may read them.
pub fn tenant_label(tenant: Principal) -> String {
    match tenant {
        Principal(0) => "anonymous".into(),
        Principal(hash) if tenant.is_node() => format!("node-{:08x}", hash as u32),
        Principal(hash) => format!("{hash:016x}"),
    }
}
