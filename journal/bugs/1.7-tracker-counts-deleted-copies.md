# A tracker that slept through a model's replacement and return counted deleted copies, and then suspected every donor for good

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** `status` showed four copies while 92 slices had none. Every donor then failed its audits, and never cleared itself.

**Cause.** A slice that was deleted while its model was not listed was reported to nobody, and a report could only add to what a tracker believed.

**Fix.** A repeated report of a model names every slice, as held or as lacking, so it replaces what the tracker believed. A donor sends one when the model may have gone and come back since its last report, and whenever it has failed an audit. Older trackers understand it.

**Cost.** Such a report takes about a byte for each slice of the model.

**Test.** `TestSlicesDeletedWhileTheirModelWasWithdrawnAreReported`.
