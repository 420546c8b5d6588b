#pragma once

#include "storage/catalog.h"

namespace furrow::storage {

// Reads the discarded entries whose heights have no other copy, and returns the readable ones to the catalog: a read
// can fail for a reason that passes, such as a lack of file descriptors. Stops after the first segment that had such an
// entry, and returns whether there was one.
bool restore_readable_entries(Catalog& catalog);

}  // namespace furrow::storage
