package input

import (
	"hash/maphash"
	"runtime"

	"lumen.example/lumen.git/internal/base/column"
)

// nameTable maps names to indexes, by linear probing. Unlike a Go map, it can prefetch: with 200,000 machines, the
// two cache misses of each lookup were half the time of reading the placements (journal/command-timing.md).
type nameTable struct {
	seed  maphash.Seed
	slots []nameSlot // a power of 2, and at most half in use
	count int
}

type nameSlot struct {
	name  string
	hash  uint32 // 0 in a free slot
	index int32
}

func newNameTable() nameTable { return nameTable{seed: maphash.MakeSeed(), slots: make([]nameSlot, 8)} }

func (t *nameTable) hashName(name string) uint32 { return uint32(maphash.String(t.seed, name)) | 1<<31 }

func (t *nameTable) getPosition(hash uint32) uint32 { return hash & uint32(len(t.slots)-1) }

// findSlot returns the slot of name, or else the free slot that would take it.
func (t *nameTable) findSlot(name string, hash uint32) *nameSlot {
	for position := t.getPosition(hash); ; position = t.getPosition(position + 1) {
		if slot := &t.slots[position]; slot.hash == 0 || slot.hash == hash && slot.name == name {
			return slot
		}
	}
}

func (t *nameTable) getIndex(name string) (index int, found bool) {
	slot := t.findSlot(name, t.hashName(name))
	return int(slot.index), slot.hash != 0
}

func (t *nameTable) setIndex(name string, index int) {
	t.count++
	if 2*t.count > len(t.slots) {
		previous := t.slots
		t.slots = make([]nameSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.hash != 0 {
				*t.findSlot(slot.name, slot.hash) = slot
			}
		}
	}
	hash := t.hashName(name)
	*t.findSlot(name, hash) = nameSlot{name, hash, int32(index)}
}

// prefetchColumn loads the slots of the cells at columnIndex into the CPU cache, and then the slots' names.
func (t *nameTable) prefetchColumn(rows []parsedRow, columnIndex int) {
	positions := make([]uint32, len(rows))
	for i := range rows {
		if cells := rows[i].cells; columnIndex < len(cells) {
			positions[i] = t.getPosition(t.hashName(cells[columnIndex]))
		}
	}
	column.Prefetch(t.slots, positions)
	var loaded byte
	for _, position := range positions {
		if name := t.slots[position].name; name != "" {
			loaded |= name[0]
		}
	}
	runtime.KeepAlive(loaded)
}
