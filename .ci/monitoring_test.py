"""A real cluster, as promtool and a browser see it. `.ci/monitoring` runs this."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import unittest
import urllib.request
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.wait import WebDriverWait

GRIDLOG = os.environ["GRIDLOG"]
DEPLOY = Path(__file__).parent.parent / "deploy"

# Answers the page with thirty copies of each real node, and each copy of a replica in its own shard.
MULTIPLY_NODES = """
    const real = fetch;
    window.fetch = async (...call) => {
      const survey = await (await real(...call)).json();
      const copies = (copy) => [...Array(30).keys()].flatMap(copy);
      survey.columns = copies((n) => survey.columns.map((ids) => ids.map((id) => id + 100 * n)));
      survey.nodes = copies((n) => survey.nodes.map((node) =>
        ({ ...node, id: node.id + 100 * n, shard: node.shard == null ? null : n })));
      return Response.json(survey);
    };
"""


def run(*command, **options):
    """Its standard output. It must succeed and have no complaint."""
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0 and not done.stderr, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


class Files(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_systemd_takes_the_units(self):
        for unit in DEPLOY.glob("systemd/*"):
            copy = self.folder / unit.name
            copy.write_text(unit.read_text().replace("/usr/local/bin/gridlog", GRIDLOG))
            run("systemd-analyze", "verify", copy)

    def test_every_query_of_the_dashboard_is_valid(self):
        text = (DEPLOY / "grafana/gridlog.json").read_text().replace("$__rate_interval", "1m")
        targets = [target for panel in json.loads(text)["panels"] for target in panel["targets"]]
        rules = [{"record": f"query{n}", "expr": it["expr"]} for n, it in enumerate(targets)]
        path = self.folder / "rules.yml"
        path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
        run("promtool", "check", "rules", path)


class WithCluster(unittest.TestCase):
    def setUp(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        self.config = f"{folder}/cluster.toml"
        command = [GRIDLOG, "up", "--tls", "--dir", folder]
        up = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(up.terminate)
        self.assertRegex(up.stdout.readline(), "^ready")
        self.nodes = json.loads(self.gridlog("status", "--json"))["nodes"]

    def gridlog(self, *words):
        return run(GRIDLOG, "--config", self.config, *words)

    def kill(self, role):
        for node in self.nodes:
            if role in node["roles"]:
                os.kill(node["pid"], signal.SIGKILL)


class Metrics(WithCluster):
    def test_promtool_finds_no_fault_with_any_node(self):
        for node in self.nodes:
            with urllib.request.urlopen(f"http://{node['http']}/metrics") as page:
                run("promtool", "check", "metrics", input=page.read().decode())

    def test_prometheus_raises_an_alert_with_the_remedy(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for file in DEPLOY.glob("prometheus/*"):
            (folder / file.name).write_text(file.read_text().replace("15s", "1s"))
        leaders = [node["http"] for node in self.nodes if "leader" in node["roles"]]
        (folder / "health-targets.json").write_text(json.dumps([{"targets": leaders}]))
        self.kill("replica")
        with urllib.request.urlopen(f"http://{leaders[0]}/cluster/metrics") as page:
            run("promtool", "check", "metrics", input=page.read().decode())

        # The port of a dead replica is free, and stays claimed by this cluster.
        address = next(node["http"] for node in self.nodes if "replica" in node["roles"])
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"]
        server = self.enterContext(subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL))
        self.addCleanup(server.terminate)

        def shard_down(_):
            with urllib.request.urlopen(f"http://{address}/api/v1/alerts") as page:
                alerts = json.load(page)["data"]["alerts"]
            return [alert for alert in alerts if alert["labels"].get("kind") == "shard_down"]

        [alert] = WebDriverWait(None, 60, ignored_exceptions=[OSError]).until(shard_down)
        self.assertEqual(alert["labels"]["alertname"], "GridlogCritical")
        self.assertIn("Start one of its replicas", alert["annotations"]["description"])


class Page(WithCluster):
    def setUp(self):
        super().setUp()
        options = webdriver.ChromeOptions()
        for flag in ["--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1000"]:
            options.add_argument(flag)
        service = Service(shutil.which("chromedriver"))
        self.browser = self.enterContext(webdriver.Chrome(service=service, options=options))
        self.host = next(node for node in self.nodes if "batcher" in node["roles"])
        self.browser.get(f"http://{self.host['http']}/")
        self.eventually(lambda: self.texts("#verdict") == ["All is well"])

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((it) => it.textContent)"
        return self.browser.execute_script(script, selector)

    def eventually(self, condition):
        WebDriverWait(self.browser, 60).until(lambda _: condition())

    def writes_show(self):
        self.gridlog("mkdir", f"/{os.urandom(8).hex()}")
        return self.texts(".gauge b")[0] not in ("0", "–")

    def test_it_draws_every_node_and_follows_writes_and_a_failover(self):
        self.assertCountEqual(self.texts("button.node b"), [node["name"] for node in self.nodes])
        self.eventually(self.writes_show)
        self.eventually(lambda: self.texts(".gauge b")[2].endswith("s"))

        [name] = self.texts(".leads b")
        os.kill(next(node["pid"] for node in self.nodes if node["name"] == name), signal.SIGKILL)
        self.eventually(lambda: self.texts("#verdict") == ["Serving, but needs attention"])
        self.eventually(lambda: self.texts("#troubles li b") == [name, "the leaders"])
        self.assertEqual(self.texts("#leader .down b"), [name])
        self.assertEqual(len(self.texts(".leads")), 1)
        self.assertEqual(self.browser.get_log("browser"), [])

        os.kill(self.host["pid"], signal.SIGKILL)
        self.eventually(lambda: "not answering" in self.texts("#verdict")[0])

    def test_it_shows_the_troubles_and_remedies_that_the_command_does(self):
        self.kill("replica")

        def agrees():
            command = [GRIDLOG, "--config", self.config, "health", "--json"]
            health = json.loads(subprocess.run(command, capture_output=True).stdout)
            remedies = dict.fromkeys(trouble["remedy"] for trouble in health["troubles"])
            return self.texts("#troubles small") == list(remedies) and self.texts("#verdict") == [health["summary"]]

        self.eventually(lambda: "shard 0: no replica is serving" in self.texts("#troubles .critical p"))
        self.eventually(agrees)

    def test_hundreds_of_nodes_fit_on_one_screen(self):
        self.browser.execute_script(MULTIPLY_NODES)
        self.eventually(lambda: len(self.texts("button.node")) == 30 * len(self.nodes))
        script = "const it = document.querySelector('.stage'); return [it.scrollWidth, it.scrollHeight]"
        width, height = self.browser.execute_script(script)
        self.assertLessEqual(width, 1440)
        self.assertLessEqual(height, 1000)


if __name__ == "__main__":
    unittest.main()
