package input_test

import (
	"fmt"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

func readTable(t *testing.T, content string) (rows []string, err error) {
	path := inputtest.WriteFile(t, t.TempDir(), "table.csv", content)
	value, errors := readValue(t, "document.yaml", "version: 1\nvalue: "+input.FormatString(path))
	value.ReadTable(input.Columns{Required: []string{"name", "idle_watts"}, Optional: []string{"port"}}, func(row input.Record) bool {
		rows = append(rows, fmt.Sprintf("%s %s %d",
			row.Require("name").ParseName(), row.Get("idle_watts").ParseWatts(0), row.Get("port").ParseInteger(0, 9999, 0)))
		return true
	})
	return rows, errors.Err()
}

func TestReadTableAcceptsSpreadsheetDialects(t *testing.T) {
	const clean = "name,idle_watts,port\na,1.5,80\nb,2,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	inputtest.CheckErrors(t, err)
	for name, content := range map[string]string{
		"clean":             clean,
		"UTF-16":            utf16,
		"BOM and quotes":    "\ufeff\"name\", \"idle_watts\",port\r\na, \"1,5\",80.0\r\nb,2,",
		"omitted last cell": "name,idle_watts,port\na,1.5,80\nb,2\n",
		"semicolons":        "sep=;\nname;idle_watts;port\na;1,500;80\n;;\nb;2;\n",
		"tabs, reordered":   "Port\tNAME\tIdle Watts\n80\t\"a\"\t1.5\n\tb\t2\n",
		"title and spaces":  "Machines, by name\n,,\n\n name , idle_watts , port ,\n a , 1.5 , 80 ,\n\n b ,2,,\n",
		"extra column":      "name,remarks,idle_watts,port\na,new rack,1.5,80\nb,,2,\n",
		"carriage returns":  "name,idle_watts,port\ra,1.5,80\rb,2,\r",
		"CR, and a last LF": "name,idle_watts,port,note\ra,1.5,80,x\rb,2,,y\n",
		"CR, and a cell LF": "name,idle_watts,port,note\ra,1.5,80,\"new\ndisk\"\rb,2,,\r",
		"last delimiter":    "name,idle_watts,port\na,1.5,80,\nb,2,,\n",
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := readTable(t, content)
			inputtest.CheckErrors(t, err)
			inputtest.CheckEqual(t, []string{"a 1.5 80", "b 2 0"}, actual)
		})
	}
}

func TestTrailingCommaInEveryRowIsAccepted(t *testing.T) {
	actual, err := readTable(t, "name,idle_watts,port\na,150,4,\n,,\nb,2,,\n")
	inputtest.CheckErrors(t, err)
	inputtest.CheckEqual(t, []string{"a 150 4", "b 2 0"}, actual)
}

func TestReadTableNamesTheCause(t *testing.T) {
	for content, expected := range map[string][]string{
		"a,1\n":                                {":1: header lacks required columns: name, idle_watts"},
		"name,idle_wats\n":                     {`:1: unknown column "idle_wats"; nearest valid column is "idle_watts"`, ":1: header lacks"},
		"name,idle_watts,Name\n":               {`:1: duplicate column "name"`},
		"a,1\nname,idle_watts\nz,1\n":          {":1: data row above the header on line 2"},
		"name,idle_watts\n\n\na,1,5\n":         {`:4: value "5" is in column 3, which has no header`},
		"name,idle_watts\na,\"1,200\"\n":       {`:2: ambiguous idle_watts "1,200"; write "1200" or "1.200"`},
		"name;idle_watts\na;1.200":             {`:2: ambiguous idle_watts "1.200"; write "1200" or "1,200"`},
		"name;idle_watts;port\na;1;8.000":      {`:2: invalid port "8.000"`},
		"Title\nname,idle_watts\n\"a\"b,1\n,2": {":3: invalid CSV", ":4: missing value for name"},
		"name,idle_watts\n=1+1,1\n":            {`:2: invalid name "=1+1"`},
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, expected...)
	}
}

func FuzzReadTable(f *testing.F) {
	f.Add("Title\nname;idle_watts;port\n\"a\";1,5;1e2\n")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := readTable(t, content); err != nil {
			inputtest.CheckPrintable(t, err)
		}
	})
}

func TestF9TablesAsPeopleAndDataFramesWriteThem(t *testing.T) {
	for name, content := range map[string]string{
		"float noise":      "name,idle_watts,port\na,110.10000000000001,80\nb,1.9999999999999998,\n",
		"inch mark":        "name,note,idle_watts,port\na,19\" rack,110.1,80\nb,\"x, y\",2,\n",
		"row index":        ",name,idle_watts,port\n0,a,110.1,80\n1,b,2,\n",
		"saved row index":  "Unnamed: 0,name,idle_watts,port\n0,a,110.1,80\n1,b,2,\n",
		"note of two rows": "name,idle_watts,port,note\na,110.1,80,\"new rack\nask at the desk, then wait\"\nb,2,,\n",
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := readTable(t, content)
			inputtest.CheckErrors(t, err)
			inputtest.CheckEqual(t, []string{"a 110.1 80", "b 2 0"}, actual)
		})
	}
}

func TestExtraColumnsDoNotNeedTheRareOnes(t *testing.T) {
	columns := input.Columns{Required: []string{"name"}, Rare: []string{"spare_slots"}}
	for header, expected := range map[string][]string{"name,note": nil, "name,spare_slot": {`nearest valid column is "spare_slots"`}} {
		var errors input.ErrorList
		input.ReadTable(inputtest.WriteFile(t, t.TempDir(), "table.csv", header+"\n"), &errors, columns, func(input.Record) bool { return true })
		inputtest.CheckErrors(t, errors.Err(), expected...)
	}
}

func TestF9StrayQuotesDropNoRowSilently(t *testing.T) {
	for content, expected := range map[string]string{
		"name,idle_watts,port,note\na,1,80,x\nb,1,80,\"\nc,1,80,\"\nd,1,80,x\n": ":3: a quote opens a cell that includes the next rows",
		"note,name,idle_watts,port\n\",a,1,80\n\",b,1,80\n":                     ":2: a quote opens a cell",
		"name,idle_watts,a,b,port\na,1,19\" rack,\"x\" y,80\n":                  ":2: invalid CSV",
		"name,idle_watts\na,1.0001\n":                                           `:2: invalid idle_watts "1.0001"`,
		",name,idle_watts\na,b,1\n":                                             `:2: value "a" is in column 1`,
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, expected)
	}
}

func TestMisplacedRowsAndCellsAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"a,Dell R640,1,\nname,model,idle_watts,port\nz,Dell R640,1,\n":                ":1: data row above the header",
		"a,1,,19\" rack\nname,idle_watts,port,note\n":                                 ":1: data row above the header",
		"name,idle_watts,port,note\ra,1,80,x\nb,1,80,y\n":                             ":1: the header ends in CR",
		"owner,name,idle_watts,port,note\n\"Ops, Team A\",a,1,80,\"\nOps,b,1,80,\"\n": ":2: a quote opens a cell",
		"name,vendor,model,idle_watts,port\na,\",\",600,4\n":                          ":2: two quotes join column 2",
		"name,idle_watts,port\na,150,4,\nb,150,\n":                                    ":2: the row has more cells than the header, so 150,4",
		"name,idle_watts,port\na,1,200,\n":                                            ":2: the row has more cells than the header, so 1,200",
		"name,idle_watts,port\na,1,200.00,\n":                                         ":2: the row has more cells than the header, so 1,200.00",
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, expected)
	}
}

// MA10
func TestSplitNumberWithAUnitIsRefused(t *testing.T) {
	const header = "name,port,idle_watts,note\n"
	for _, content := range []string{
		header + "a,,1,200 W,\n", header + "a,,1,200W,\n", header + "a,,1,200.5\u00a0W (peak),\n", header + "a,,1,200 ,\n",
		header + "a,,950,5 W,\nb,,2,\n", "name,price,idle_watts,port\na,$1,200,60,\n",
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, ":2: the row has more cells than the header")
	}
	for _, note := range []string{"192.168.0.1", "2a00::1", "2024-01-31", `19" rack`, "100-a"} {
		actual, err := readTable(t, header+"a,,150,"+note+",\nb,,2,\n")
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, []string{"a 150 0", "b 2 0"}, actual)
	}
}

// MA10
func TestGroupedNumberBesideAnotherDecimalMarkIsRefused(t *testing.T) {
	for content, expected := range map[string][]string{
		"name\tidle_watts\na\t1.200\nb\t950,5\n":     {`:2: ambiguous idle_watts "1.200", since line 3 has the decimal mark ","; write "1200" or "1.2000"`},
		"name,idle_watts\na,\"950,5\"\nb,1.200\n":    {`:3: ambiguous idle_watts "1.200", since line 2`},
		"name;idle_watts\na;1,200\nb;950.5\n":        {`:2: ambiguous idle_watts "1,200", since line 3`},
		"name|idle_watts\na|1.200\nb|1.300\nc|0,5\n": {":2: ambiguous", ":3: ambiguous"},
		"name|idle_watts\na|1.200\nb|n,a\n":          {":3: invalid idle_watts"},
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, expected...)
	}
	for _, rows := range []string{"a\t1.200\nb\t950.5\n", "a\t1.2000\nb\t950,5\n", "a\t1.2e0\nb\t950,5\n"} {
		actual, err := readTable(t, "name\tidle_watts\n"+rows)
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, []string{"a 1.2 0", "b 950.5 0"}, actual)
	}
}

// MA10
func TestTruncatedLastRowIsRefused(t *testing.T) {
	const header = "name,idle_watts,port"
	for _, rows := range []string{"\na,1,80\nb,60", "\ra,1,\rb", "\n,\nb,60", ",\na,1,80,\nb,600,8", ",note\na,1,80,x\nb,600,8", ",note\na,1,80,x\nb,600,", "\na,1,80\nb,\"600\""} {
		_, err := readTable(t, header+rows)
		inputtest.CheckErrors(t, err, ":3: the last row lacks cells and a line ending")
	}
	for _, rows := range []string{"\na,1,\nb,600,", "\na,1\nb,600", ",\na,1,\nb,600,", ",,\na,1,,,\nb,600,,", ",owner,note\na,1,,x,y\nb,600,,x", ",note\na,1,,x\nb,600,\"\"",
		"\r\na,1,\r\nb,600\r", "\na,1,\nb,600,\n "} {
		actual, err := readTable(t, header+rows)
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, []string{"a 1 0", "b 600 0"}, actual)
	}
}

// MA10
func TestTitleWithOneWordInEachColumnIsSkipped(t *testing.T) {
	for _, title := range []string{"Exported:,2027-01-09", "(required),(required)", "#name,idle_watts_in_W", "-------,-------", "9/1/2027,10:00"} {
		for _, table := range []string{"\nname,idle_watts\na,1\n", "\nidle_watts,name\n1,a\n"} {
			actual, err := readTable(t, title+table)
			inputtest.CheckErrors(t, err)
			inputtest.CheckEqual(t, []string{"a 1 0"}, actual)
		}
	}
}

// MA10
func TestCellsThatCannotBeOneNumberAreAccepted(t *testing.T) {
	for content, expected := range map[string][]string{
		"name,port,idle_watts,nic\na,4,95,100GbE,\n":           {"a 95 4"},
		"name,port,idle_watts,size\na,4,95,2U,\nb,,2,\n":       {"a 95 4", "b 2 0"},
		"name,idle_watts,port,psu\na,1.5,4,750W,\n":            {"a 1.5 4"},
		"name,idle_watts,port,size\na,1.5,4,2U,\nb,2,,\n":      {"a 1.5 4", "b 2 0"},
		"name,port,idle_watts\na,4,150.5,\n":                   {"a 150.5 4"},
		"name,port,idle_watts\na,4,95,\nb,,2\n":                {"a 95 4", "b 2 0"},
		"name,idle_watts,port\n7,150,,\n":                      {"7 150 0"},
		"name,idle_watts,port,rack,weight\na,1.5,,12,200kg,\n": {"a 1.5 0"},
	} {
		actual, err := readTable(t, content)
		inputtest.CheckErrors(t, err)
		inputtest.CheckEqual(t, expected, actual)
	}
	for _, content := range []string{
		"name,port,idle_watts,note\na,,1,200Watts,\n", "name,port,idle_watts,note\na,,1,2kW,\nb,,2,\n", "name,port,idle_watts,note\na,,1,200 peak,\n",
		"name,port,idle_watts\na,8,080,\n", "name,port,idle_watts\na,80,0,\nb,,2\n", "name,weight,note,idle_watts,port\na,1,200kg,5,600,\n",
	} {
		_, err := readTable(t, content)
		inputtest.CheckErrors(t, err, ":2: the row has more cells than the header")
	}
}
