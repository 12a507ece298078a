// Package prepare holds only the test that runs the recipes of docs/prepare.md on real PostgreSQL.
package prepare
