# A donor that wants only some models

**Decision.** A donor names the models that it leaves out in every report, and placement treats it as it does one that lacks a staged model's manifest. The donor also refuses such an order. The choice deletes nothing. This stands.

**Problem.** An owner could not keep a model off their disk, whatever its licence, and a mirror of one model also stored others.

| option | why, or why not |
|---|---|
| only refuse the orders | a tracker rests a donor for 3 s after each failure, so it would get few orders of any model, and repairs would wait for its room |
| report no manifest of the model | such a donor follows no tracker, and could not report the copies that it already has |
| **state the list in each report** | 8 bytes for each model that is left out. A restarted tracker knows at once |

Three sums of free room assume that any slice may use it. They leave such a donor out, so the tracker makes fewer spare copies, and books room sooner.

**Limits.** A slice that a wanted model shares with another is taken. `publish` counts such a donor's room for any model, and so may not foresee a shortfall, which `status` then shows. What a donor has sent of each version is saved every 15 s, so `list` may be that far behind the page.
