package history

import (
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// SplitIndex is manifest.SplitIndex for a trace. In that of another tool, the replacements may directly follow the
// declaredCount instances of their service.
func SplitIndex(index region.InstanceIndex, declaredCount int) (original region.InstanceIndex, number int) {
	if index >= manifest.MaxInstances || declaredCount == 0 || int(index)/declaredCount > region.MaxReplacementNumber {
		return manifest.SplitIndex(index)
	}
	return index % region.InstanceIndex(declaredCount), int(index) / declaredCount
}
