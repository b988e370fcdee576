package io.callswitch.storage;

/** The record of one entry. It is stale once the group's index has another location for that entry, or none. */
record EntryPointer(EntryIndex owner, long index, long location, int recordBytes) {
    boolean isCurrent() {
        return owner.contains(index) && owner.getLocation(index) == location;
    }
}
