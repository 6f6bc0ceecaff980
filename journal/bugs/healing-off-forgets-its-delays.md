# healing-off-forgets-its-delays

**Found by** an independent test of the operator's tools.

**How it showed.** `healing off` and then `healing on` turned delays of 60 s and 3,600 s into 10 s and 300 s. The manual advises that pair around planned work.

**Cause.** The membership stores "off" as having no delays.

**Open.** No fix has been tried. The next step is to keep the delays apart from the switch. That takes a new field in the membership, as [restore-forgets-healing-on](restore-forgets-healing-on.md) does.

**Test.** The fault case of this name is expected to fail.
