# A shortage holds back only the donors that take its model

**Decision.** A round of placement has a scope. It ignores the models that no donor of its pool takes. If it leaves some model short, another round follows without that model, for only the donors that leave it out, up to four rounds in all. This stands.

## The problem

`--only` and `--except` were a filter, applied when a donor was drawn. Everything before that assumed that any donor could take any slice: the lowest level that is unmet, the copies that the disks afford, the misses that end a search, and whether staged models must wait. So a model that few donors took stopped all the others. Outside tests found a chosen model [at one copy](bugs/chosen-model-stays-at-one-copy.md), [repairs that crawled](bugs/repair-crawls-behind-a-model-that-nobody-takes.md), [staged versions with no copy](bugs/staged-version-waits-for-a-model-that-nobody-takes.md), and [no spare copies](bugs/unwanted-model-stops-every-spare-copy.md).

## Options

- **Leave out the slices that no donor may hold.** That fixes all four as they were found, and is part of the rule. But one tiny donor that takes the large model brings each back, which the tests now include.
- **A round for each set of choices.** Each round goes over every slice, and a member can make up a thousand sets. It was not built.
- **Keep every figure for each model.** A dozen fields and their rules would each need a notion of overlap. It was not built.
- **Further rounds for those who are not concerned.** The rules within a round stay as they are, and a swarm with no choosy donor pays nothing.

## A wrong guess

`evictToShift` gave up if any donor had room, even one that took none of the slices. Ignoring those donors there was not enough. The first round then evicted their spare copies, to make room that they had already, and the second made them again. It now evicts only from donors that lack room.

## Cost

Up to four surveys of the slices in a plan, while some model is short and some donor leaves it out. If short models block each other more than three deep, the rest still wait.
