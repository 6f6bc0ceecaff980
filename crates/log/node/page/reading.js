// What two surveys in a row say. Nodes report only totals, so every rate is worked out here, each
// by its own node's clock.

export const ROLES = {
  batcher: { title: "Batchers", unit: "ops", counts: ["writes_admitted", "reads_admitted"] },
  leader: { title: "Leaders", unit: "slots", counts: ["slots_granted"] },
  proxy: { title: "Proxy leaders", unit: "slots", counts: ["slots_chosen"] },
  acceptor: { title: "Acceptors", unit: "votes", counts: ["votes_cast"] },
  replica: { title: "Replicas", unit: "slots", counts: ["slots_applied"] },
  unbatcher: { title: "Unbatchers", unit: "sends", counts: ["replies_sent"] },
};

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

class NodeReading {
  constructor(node, earlier) {
    Object.assign(this, node);
    const [now, then] = [node.status?.process, earlier?.status?.process];
    // A restart sets the totals back to zero.
    if (now && then && now.pid === then.pid && now.uptime_ms > then.uptime_ms) {
      this.earlier = earlier.status;
      this.seconds = (now.uptime_ms - then.uptime_ms) / 1000;
    }
    this.load = now?.busy ?? 0;
    this.reasons = node.status?.waiting ?? [node.error];
    if (!node.status || node.status.replica?.diverged) this.state = node.status ? "diverged" : "down";
    else this.state = this.reasons.length ? "waiting" : "up";
  }

  count(name) {
    return this.status?.counts[name] ?? 0;
  }

  rate(...names) {
    if (!this.earlier) return null;
    return sum(names.map((name) => this.count(name) - (this.earlier.counts[name] ?? 0))) / this.seconds;
  }

  /** The buckets of a stage's histogram, for the time between the surveys. */
  timings(stage) {
    const [now, then] = [this.status?.latencies[stage], this.earlier?.latencies[stage]];
    return this.earlier && now ? now.buckets.map((count, index) => count - (then?.buckets[index] ?? 0)) : [];
  }

  get lag() {
    const replica = this.status?.replica;
    return replica ? Math.max(replica.known - replica.applied, 0) : 0;
  }
}

export class Reading {
  constructor(survey, earlier) {
    const before = new Map(earlier?.nodes.map((node) => [node.id, node]));
    this.survey = survey;
    this.nodes = survey.nodes.map((node) => new NodeReading(node, before.get(node.id)));
    this.byId = new Map(this.nodes.map((node) => [node.id, node]));
    this.leader = this.byId.get(survey.leader);
    this.busiest = this.nodes.filter((node) => node.status).sort((a, b) => b.load - a.load)[0];
    const replicas = this.withRole("replica").sort((a, b) => a.shard - b.shard);
    this.shards = Map.groupBy(replicas, (node) => node.shard);
  }

  withRole(role) {
    return this.nodes.filter((node) => node.roles.includes(role));
  }

  count(name) {
    return sum(this.nodes.map((node) => node.count(name)));
  }

  rate(...names) {
    const rates = this.nodes.map((node) => node.rate(...names)).filter((rate) => rate != null);
    return rates.length ? sum(rates) : null;
  }

  /** In milliseconds, over all nodes, taking the times in a bucket to be evenly spread. */
  quantile(stage, share) {
    const bounds = this.survey.latency_bounds_us;
    const timings = this.nodes.map((node) => node.timings(stage));
    const buckets = [...bounds, null].map((_, index) => sum(timings.map((each) => each[index] ?? 0)));
    let rank = sum(buckets) * share;
    for (const [index, count] of buckets.entries()) {
      if (count > 0 && rank <= count) {
        const [low, high] = [bounds[index - 1] ?? 0, bounds[index] ?? bounds.at(-1)];
        return (low + ((high - low) * rank) / count) / 1000;
      }
      rank -= count;
    }
    return null;
  }
}
