// Package webpage builds self-contained HTML pages from the style sheet and the drawing code that the dashboard
// and the report share. A page loads nothing, and its policy lets no other script or style take effect.
package webpage

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io/fs"
	"strings"
)

//go:embed assets
var sharedAssets embed.FS

const pageFormat = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="%s">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Lumen</title>
<link rel="icon" href="data:,">
<style>%s</style>
<body data-payload="%s">
<noscript><p class="notice bad">This page needs JavaScript. The lumen command prints the same data with --json.</p></noscript>
%s<script>%s</script>
</html>
`

// Page is one HTML document.
type Page struct {
	HTML                  []byte
	ContentSecurityPolicy string // HTML declares it too
}

// Build joins the files assets/*.html, *.css and *.js, each kind in name order after the shared ones. The
// scripts must define startPage, and find payload in base64 at document.body.dataset.payload. Only with
// mayConnect can they send requests, and then only to the page's origin.
func Build(assets embed.FS, payload []byte, mayConnect bool) Page {
	style, script := joinFiles(assets, "css"), "'use strict';\n"+joinFiles(assets, "js")+"startPage();\n"
	policy := fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; img-src data:; base-uri 'none'; form-action 'none'; "+
		"require-trusted-types-for 'script'; trusted-types 'none'", formatHashSource(script), formatHashSource(style))
	if mayConnect {
		policy += "; connect-src 'self'"
	}
	return Page{fmt.Appendf(nil, pageFormat, policy, style, base64.StdEncoding.EncodeToString(payload), joinFiles(assets, "html"), script), policy}
}

// joinFiles ignores errors, which embedded files and a constant pattern cannot cause.
func joinFiles(assets embed.FS, extension string) string {
	var text strings.Builder
	for _, files := range []embed.FS{sharedAssets, assets} {
		names, _ := fs.Glob(files, "assets/*."+extension)
		for _, name := range names {
			content, _ := files.ReadFile(name)
			text.Write(content)
		}
	}
	return text.String()
}

func formatHashSource(content string) string {
	digest := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}
