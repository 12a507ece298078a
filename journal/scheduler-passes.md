# Stateless scheduling passes

## Problem

Up to 2M instances wait for a tree of budgets and for start limits that cut across it. A wave must be found in milliseconds, tens of thousands of times.

## Options

These were compared on paper; only the last was built.

| option | objection |
| --- | --- |
| A wait queue per resource | When a leaf and the site bind in turn, each release moves thousands of waiters from one queue to the other. |
| A tournament tree over the domains | Handles the budgets, but a `max_dependent_starts` with 14,000 dependents parks and wakes most of the tree. |
| Walk the eligible services in rank order, with a bit mask of the domains that still have room | A pass costs something even when it finds nothing, so passes are 20 ms apart. |

A stateless pass also cannot lose a wake-up, and a policy is only an order.

## What the first version got wrong

Random regions and the protocol simulation found these, all of them stalls:

- Only a service with no ready instance had its retries demoted, so four crash loops beside one ready instance held a limit of 1 for ever. Demoting
  after three failures was not enough either: the first three attempts of each still came before unrelated first attempts.
- A quorum that had lost a member counted as about to finish, so a higher rank closed the domain against the missing member. Partly started groups now go first.
- A follower's backoff timer for an open grant ended the next backoff early. The run then beat the lower bound, which is how it was noticed.
- A group held capacity that its own dependency needed to restart.
