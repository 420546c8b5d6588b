furrow_add_test(json DEPENDS furrow_json)
