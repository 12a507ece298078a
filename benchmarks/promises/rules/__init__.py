"""The promises, as rules over a History.

A rule is a generator named check_*. For each case that it judges, it yields whether the promise held, and what identifies the case.
"""

from rules import discovery, operation, order, power, uniqueness

RULES = {f"{module.__name__.removeprefix('rules.')}.{name.removeprefix('check_')}": function
         for module in (order, power, uniqueness, discovery, operation)
         for name, function in vars(module).items() if name.startswith("check_")}
_EXAMPLE_COUNT = 3


def evaluate_rule(name, history):
    """Returns a rule's counts of evaluations and violations, and its first violations."""
    evaluation_count, violations = 0, []
    for has_held, *subjects in RULES[name](history):
        evaluation_count += 1
        if not has_held:
            violations.append(subjects)
    return {"evaluation_count": evaluation_count, "violation_count": len(violations),
            "examples": ["; ".join(map(str, subjects)) for subjects in violations[:_EXAMPLE_COUNT]]}
