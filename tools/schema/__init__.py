"""Generates the clients' decoders and the tables of docs/encoding.md from docs/schema.json."""
