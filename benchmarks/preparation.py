#!/usr/bin/env python3
"""Simulates generated regions with an assumed share of each start prepared, and prints one CSV row of settled_seconds per region."""

from policies import create_parser, get_settled_seconds, omit_variants, print_row, simulate_variants

SHARES = ["0.1", "0.25", "0.5"]


def create_variant(share, **options):
    return {"generate_flags": ["--prepared-share", share], **options}


def main():
    arguments = create_parser(__doc__).parse_args()
    variants = {
        "eager": create_variant("0", policy="eager"), "reference": create_variant("0", is_reference=True), "default": create_variant("0"),
        **{f"default_{share}": create_variant(share) for share in SHARES}, "eager_0.5": create_variant("0.5", policy="eager"),
        "untimed_0.5": create_variant("0.5", manifest_edit=(", timeout: 1h}", "}")),
    }
    variants = omit_variants(arguments, variants)
    print("profile", "seed", *variants, "tight_bound_0.5", sep=",")
    for region, results in simulate_variants(arguments, variants):
        print_row(region, [*map(get_settled_seconds, results.values()), results["default_0.5"]["tight_bound_seconds"]])


if __name__ == "__main__":
    main()
