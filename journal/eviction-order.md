# In which order a cache evicts

**Decision (stands).** Least recently used first, but a model's dense weights count as being used as lately as its latest expert. The store applies that when it looks for victims.

## The problem

Dense weights arrive first, so after `pull --all` [the smallest eviction took them](bugs/small-eviction-takes-dense-weights.md). In the case that showed it, 3 of 33 slices go, and now none of them is dense.

## Options

| option | why not |
|---|---|
| Touch the dense weights at the end of each pull and turn | Experts also arrive by prefetching, idle fetching and hard links. A kill loses the touch, and a private chatter saves no order at all. |
| Evict all dense weights after all experts | A model that nobody has used for a year would keep gigabytes, while the one in use lost experts. |
| Count each model's experts, and skip its dense weights while it has any | Every change to the index would search every manifest. An old version would also stay for as long as a new one that shares its experts. |

The store instead moves a model's dense weights behind its last expert when they reach the front of the list. That is one pass over the list, and is not needed again until those experts have gone or been used.
An expert that another model can run with, because all of that one's dense weights are here, does not hold them back.

In a private process, experts that a chat has fetched thus keep that model's dense weights for longer. That shows only that the chat fetched something, which the number of evictions shows already.
