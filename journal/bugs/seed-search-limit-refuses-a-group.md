# The limit of the search for an order kept everything from starting

- **Found by:** region 2,004,655 of the liveness search with a fault in another domain.
- **Symptom:** After a power cut of a tight domain, 16 instances stayed idle although an order fitted.
- **Cause:** The order that the search had found began with a whole group, but a pass asks for one member at a time. Refusals of other starts had used up the search's steps, and each new question then got a refusal.
- **Fix:** Beyond that limit, a part of a group's step in a found order is permitted too.
- **Test:** `TestGroupStartsAfterTheSearchForOrdersHasReachedItsLimit`.
