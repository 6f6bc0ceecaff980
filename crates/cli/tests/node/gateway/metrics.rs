use gridlog_cluster::Layout;
use gridlog_protocol::Member;

use super::*;

/// The sum of the samples of `metric` whose labels include `labels`.
fn total(page: &str, metric: &str, labels: &str) -> u64 {
    let lines =
        page.lines().filter(|it| it.starts_with(&format!("{metric}{{")) && it.contains(labels));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_and_nodes_count_by_tenant_operation_and_outcome() {
    let site = Site::serving(&Layout { tls: true, ..small() }).await;
    for line in ["certs gateway", "certs client shop --volume acme --days 3", "mkdir /acme"] {
        site.run(line);
    }
    let mut command = site.command("gateway --listen 127.0.0.1:0 --http-listen 127.0.0.1:0");
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let mut address = || lines.next().unwrap().unwrap().split_once(' ').unwrap().1.to_owned();
    let gateway = Gateway { process, address: address() };
    let http = Member { http: address(), ..site.member(0) };

    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    shop.create(request!(CreateRequest, "/acme/a")).await.unwrap();
    assert_eq!(error(shop.create(request!(CreateRequest, "/acme/a")).await), "exists");
    assert_eq!(error(shop.stat(request!(StatRequest, "/acme/b")).await), "not_found");
    assert_eq!(error(shop.list(request!(ListRequest, "/")).await), "denied");
    site.refuses("--as shop ls /", "denied");

    let page = get(&http, "/metrics").1;
    let holders = String::from_utf8(site.command("certs list").output().unwrap().stdout).unwrap();
    let tenant = holders.lines().find_map(|line| line.strip_suffix(" shop")).unwrap();
    let labels = |op, outcome| format!(r#"tenant="{tenant}",operation="{op}",outcome="{outcome}""#);
    let served = [("create", "ok"), ("create", "exists"), ("stat", "not_found")];
    for (op, outcome) in served.into_iter().chain([("list", "denied")]) {
        assert_eq!(
            total(&page, "gridlog_gateway_requests_total", &labels(op, outcome)),
            1,
            "{page}"
        );
    }
    let of_nodes = || (0..3).map(|it| get(&site.member(it), "/metrics").1).collect::<String>();
    for (op, outcome) in served.into_iter().chain([("read", "denied")]) {
        eventually(|| total(&of_nodes(), "gridlog_requests_total", &labels(op, outcome)) > 0);
    }
    assert_eq!(total(&of_nodes(), "gridlog_requests_total", &labels("create", "ok")), 1);

    assert!(!page.contains("shop") && !of_nodes().contains("shop"), "anybody may read these");

    let expiry_s = total(&page, "gridlog_client_certificate_expiry_seconds", tenant);
    let left_s = expiry_s - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert_eq!(left_s.div_ceil(24 * 3600), 3);
    eventually(|| get(&http, "/readyz").0 == 200);
}
