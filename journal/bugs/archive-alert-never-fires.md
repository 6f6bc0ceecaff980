# archive-alert-never-fires

**Found by** an independent test of the archive.

**How it showed.** With incomplete variables for the bucket, `archive status --metrics` wrote no file, and `GridlogArchiveLate` stayed silent.

**Cause.** The place was opened before the file was written, and the rule said nothing of an absent metric.

**Fix.** The command writes 0 for that error too. The rule also fires if the metric is absent, and the unit keeps its errors.

**Test.** "ArchiveLate fires when nobody writes the metrics" in `alerts.test.yml`, and `each_place_has_its_own_metrics_even_if_it_cannot_be_opened`.

**Cost.** Whoever keeps no archive must remove the alert.
