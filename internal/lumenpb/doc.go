// Package lumenpb holds the messages that Lumen sends between hosts and stores on disk. proto/generate.sh
// generates its other files from proto/lumen/v1, so change the definitions there.
package lumenpb
