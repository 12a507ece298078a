package kubernetes

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

var benchmarkPodCount = flag.Int("pods", 100_000, "number of pods of BenchmarkImport")

// BenchmarkImport reads pods of about 4 KB from a pipe.
func BenchmarkImport(b *testing.B) {
	environment := strings.Repeat("\n                {\"name\": \"VARIABLE\", \"value\": \"0123456789012345678901234567890123456789\"},", 40)
	inputtest.MeasureCPUTime(b, func() {
		reader, writer, err := os.Pipe()
		if err != nil {
			b.Fatal(err)
		}
		defer reader.Close()
		go func() {
			defer writer.Close()
			output := bufio.NewWriterSize(writer, 1<<16)
			defer output.Flush()
			fmt.Fprint(output, `{"items": [{"kind": "Node"}`)
			for index := range *benchmarkPodCount {
				fmt.Fprintf(output, `,{"kind": "Pod", "metadata": {"name": "pod-%d", "ownerReferences": [{"kind": "StatefulSet", "name": "service-%d"}]},
					"spec": {"nodeName": "node-%d", "containers": [{"env": [%s {}]}]}}`, index, index%18_000, index%40_000, environment)
			}
			fmt.Fprint(output, "]}")
		}()
		if _, err := Import(Options{Files: []string{fmt.Sprintf("/dev/fd/%d", reader.Fd())}}); err != nil {
			b.Fatal(err)
		}
	})
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	}
}
