#pragma once

#include "storage/catalog.h"

namespace furrow::storage {

// Reads the discarded entries whose heights have no other copy, and returns the readable ones to the catalog: a read
// can fail for a reason that passes, such as a lack of file descriptors. Stops after the first segment that had such an
// entry, and returns whether there was one.
bool restore_readable_entries(Catalog& catalog);

// Reads each archived copy of `ranges`, and discards those that fail. After a start, an index lists damaged copies too.
void discard_damaged_archive_copies(Catalog& catalog, const std::vector<HeightRange>& ranges);

}  // namespace furrow::storage
