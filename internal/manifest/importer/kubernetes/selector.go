package kubernetes

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// requirementPattern matches KEY, !KEY, KEY=VALUE, KEY!=VALUE, KEY in (VALUES) or KEY notin (VALUES), and the next comma.
var requirementPattern = regexp.MustCompile(`^\s*(?:!\s*([\w./-]+)|([\w./-]+)(?:\s*(==?|!=)\s*([\w.-]*)|\s+(in|notin)\s*\(([\w.,\s-]*)\))?)\s*(?:,|$)`)

// labelSelector has requirements, all of which must hold.
type labelSelector []labelRequirement

type labelRequirement struct {
	key       string
	values    []string // nil for any value
	isNegated bool
}

func parseSelector(text string) (selector labelSelector, err error) {
	for rest := text; rest != ""; {
		match := requirementPattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("invalid label selector %.80q; expected a form such as app=web,tier in (a,b)", text)
		}
		absentKey, key, operator, values := match[1], match[2], match[3]+match[5], match[4]+match[6]
		requirement := labelRequirement{key: absentKey + key, isNegated: absentKey != "" || operator == "!=" || operator == "notin"}
		if operator != "" {
			requirement.values = strings.Split(strings.Join(strings.Fields(values), ""), ",")
		}
		selector, rest = append(selector, requirement), rest[len(match[0]):]
	}
	return selector, nil
}

func (s labelSelector) matchLabels(labels map[string]string) bool {
	return !slices.ContainsFunc(s, func(requirement labelRequirement) bool {
		value, isSet := labels[requirement.key]
		return requirement.isNegated == (isSet && (requirement.values == nil || slices.Contains(requirement.values, value)))
	})
}
