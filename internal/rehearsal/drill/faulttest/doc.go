// Package faulttest holds only tests. They inject faults into drills, which run real processes
// under the load of discovery clients, and expect every promise to hold.
package faulttest
