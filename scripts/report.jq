# Short forms of the report that `gridlog bench --json` prints.

def places($n): if . == null then "never" else . * pow(10; $n) | round / pow(10; $n) end;
def rate: if . < 1000 then "\(.)/s" else "\(. / 1000 | round)k/s" end;
def p99s: "\(.writes.p99_ms | places(1))/\(.reads.p99_ms | places(1))";
def short: gsub("(?<first>[a-z]{3})[a-z]*"; "\(.first)");

# A role's cores, then how busy its busiest thread was.
def use: "\(.key | short) \(.value.cores | places(2))"
  + if .value.busy > 0 then "@\(.value.busy * 100 | round)%" else "" end;
def busiest: .cpu | to_entries | max_by(.value.busy) | use;

# Latencies are in milliseconds, for writes and then for reads.
def line: "\(.offered | rate) \(.seconds)s \(if .holds then "holds" else "FAILS" end)"
  + " p50 \(.writes.p50_ms | places(2))/\(.reads.p50_ms | places(2)) p99 \(p99s)"
  + " gap \(.longest_gap_ms) refused \(.refused) wrong \(.wrong) \(.digests.outcome);"
  + " \([.cpu[].us_per_op] | add | places(2))us/op: \(.cpu | to_entries | map(use) | join(" "))";

def failure: "\(.offered | rate) gave \(.achieved | rate) p99 \(p99s) \(busiest)";
def tried: "did not hold: \([.search[] | select(.holds | not).offered] | unique | map(rate) | join(" "))";

# Whether a failed trial may have been one stall, and not overload.
def stalled: (.writes.p50_ms // infinite) < 10 and (.reads.p50_ms // infinite) < 10;

# Seconds from the 100 ms tick $from to the first whole second in which every tick passes `test`.
def calm($from; test): .raw.timeline[$from:] | map(.refused == 0 and .writes + .reads > 0 and test)
  | first((range(length - 9) as $at | select(.[$at:$at + 10] | all) | $at / 10), "never");

def recovery($from): "mean under 10 ms after \(calm($from; .total_latency_us < 10000 * (.writes + .reads))) s,"
  + " all under 20 ms after \(calm($from; .max_latency_us <= 20000)) s";

def resident($role): [.cluster.nodes[] | select(.role | test($role)) | .resident_bytes] | add;

# The ticks that had refusals, and their neighbours: "tenth of a second:refused@slowest answer in ms".
def refusals: .raw.timeline as $ticks | [$ticks | keys[] | select($ticks[.].refused > 0)] as $at
  | "\($at | length) ticks refused: " + ([$at[] | . - 1, ., . + 1] | unique | .[:48]
    | map(select(. >= 0 and $ticks[.]) | "\(.):\($ticks[.].refused)@\($ticks[.].max_latency_us / 1000 | round)") | join(" "));

def last_refusal: [.raw.timeline | to_entries[] | select(.value.refused > 0).key]
  | if length == 0 then "none refused" else "the last refusal at \(last / 10) s" end;

# The median and the 99th percentile of each thing that scenarios time.
def timings: .scenarios | to_entries
  | map("\(.key) \(.value.p50_ms | places(1))/\(.value.p99_ms | places(1)) ms") | join(", ");

# For each second: "answers@mean/longest", with latencies in milliseconds.
def seconds: .raw.timeline as $ticks | [range(0; $ticks | length; 10) | $ticks[.:. + 10]
  | (map(.writes + .reads) | add) as $answers
  | "\($answers | rate)@\((map(.total_latency_us) | add) / ([$answers, 1] | max) / 1000 | places(1))"
    + "/\(map(.max_latency_us) | max / 1000 | round)"] | join(" ");

def lost: "\(.lost_service_s | places(3)) s lost, gap \(.longest_gap_ms) ms, \(.refused) refused";

# The runs of ticks in which a request was refused or took over 100 ms: "first-last second@slowest answer in ms".
def slow_spells: [.raw.timeline | to_entries[] | select(.value.refused > 0 or .value.max_latency_us > 100000)]
  | reduce .[] as $tick ([]; if length > 0 and $tick.key - .[-1][-1].key <= 3 then .[-1] += [$tick] else . + [[$tick]] end)
  | map("\(.[0].key / 10)-\(.[-1].key / 10)@\(map(.value.max_latency_us) | max / 1000 | round)") | join(" ");
