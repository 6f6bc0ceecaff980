# second-archive-is-never-watched

**Found by** an independent test with node_exporter.

**How it showed.** Of two archives' files in one folder, node_exporter served only the first.

**Cause.** The series had no labels.

**Fix.** They have the label `place`. The unit says how to copy it for a second archive.

**Test.** `each_place_has_its_own_metrics_even_if_it_cannot_be_opened`.
