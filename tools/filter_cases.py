"""Generates the payload values and the requests that `compare_filters.py` sends to both servers."""

import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

JsonObject = dict[str, Any]

INDEXES: dict[str, JsonObject | None] = {
    "none": None,
    **{
        name: {"type": name}
        for name in ["keyword", "integer", "float", "bool", "datetime", "uuid", "geo"]
    },
    "text": {"type": "text", "phrase_matching": True},
    "text-whitespace": {
        "type": "text",
        "phrase_matching": True,
        "tokenizer": "whitespace",
        "lowercase": False,
    },
    "text-lengths": {
        "type": "text",
        "phrase_matching": True,
        "min_token_len": 3,
        "max_token_len": 5,
    },
    "text-prefix": {
        "type": "text",
        "phrase_matching": True,
        "tokenizer": "prefix",
        "min_token_len": 2,
        "max_token_len": 5,
    },
}
KEYS = ["a", "a[]", "a[1]", "a.b", "a[].b"]

INTEGERS = [
    *range(-1, 4),
    *(2**53 + offset for offset in range(-1, 4)),
    *(-(2**53) - 1, -(2**63), -(2**63) + 1, 10**18, 10**18 + 1, 2**63 - 1, 2**63 + 1, 2**64 - 1),
]
FLOATS = [-1e300, -1.5, -0.0, 0.0, 5e-324, 0.1, 1.0, 1.5, 2.5, 2.0**53, 1e18, 2.0**63, 1e300]
UUID = "550e8400-e29b-41d4-a716-44665544000a"
UUIDS = [
    *(UUID, UUID.upper(), UUID.replace("-", ""), f"{{{UUID}}}", f"urn:uuid:{UUID.upper()}"),
    *(UUID[:-1], UUID[:-1] + "b", UUID[:-1] + "C", f" {UUID}"),
]
TEXTS = [
    *("", " ", "1", "true", "r", "re", "red", "Red", "red shoe", "Shoe, red!", "red-shoe"),
    *("red red shoe", "a red old shoe", "red, a shoe", "shoelaces", "shoelace_2", "été", "ÉTÉ"),
    *("İstanbul", "ΟΔΟΣ", "Straße", "红色 鞋", "red\tshoe\n", "👟 red"),
    *("re sh", "red sh", "reddish shoe", "shoelace red", "shoelaces redo"),
]
DATES = ["2024-03-01", "2024-3-1", " 2024-03-01", "+12024-03-01", "1969-12-31", "2024-02-30"]
SEPARATORS = ["T", "T", " ", " ", "t", "  ", "\t", "", "_"]
TIMES = [
    *("12:00:00", "12:00:00", "12:00", "12", "2:0:0", "23:59:60", "24:00:00", "12:00:00,5"),
    *("12:00:00.5", "12:00:00.000001", "12:00:00.0000005"),
]
ZONES = [
    *("", "Z", "z", " Z", "Z ", " UTC", "UTC", " utc", " GMT", " CET", " "),
    *("+01:00", "+0100", "+01", " +01:00", " -0130", "\N{MINUS SIGN}01:00", "+01:00:00", "+24:00"),
]
DATETIMES = [
    *DATES,
    *(
        "2024-03",
        "20240301T120000Z",
        "2024/03/01",
        "2024-03-01 ",
        "2024-03-01Z",
        "Fri, 01 Mar 2024 12:00:00 GMT",
    ),
    *(f"2024-03-01{separator}12:00:00{zone}" for separator in "T " for zone in ZONES),
    *(f"2024-03-01T{time}Z" for time in TIMES),
]
COORDINATES = [(0, 0), (1, 1), (0.5, 0.5), (0, 0.5), (13.4, 52.5), (179.5, 0), (-180, 0), (0, 90)]
GEO_POINTS = [{"lon": longitude, "lat": latitude} for longitude, latitude in COORDINATES]
OTHER_VALUES: list[Any] = [
    *(None, True, False, {}, [], [None], [[]], [[1]], [["red"]], [1, None], ["red", "shoe"]),
    *({"lon": 181, "lat": 0}, {"lon": "0", "lat": "0"}, {"lon": 0.5, "lat": 0.5, "name": "x"}),
]


@dataclass(frozen=True)
class Case:
    """`kind` is `condition`, `nested`, `clauses`, `order_by`, `facet`, `groups` or `formula`."""

    kind: str
    body: JsonObject
    # The indexes of the cases whose conditions a case of the kind `clauses` combines.
    operand_indexes: tuple[int, ...] = ()


def generate_datetime(generator: random.Random) -> str:
    return "".join(generator.choice(parts) for parts in [DATES, SEPARATORS, TIMES, ZONES])


def generate_payloads(generator: random.Random, random_count: int) -> list[JsonObject]:
    families: list[list[Any]] = [
        INTEGERS,
        FLOATS,
        UUIDS,
        TEXTS,
        DATETIMES,
        GEO_POINTS,
        OTHER_VALUES,
    ]

    def generate_value() -> object:
        values = [*itertools.chain(*generator.sample(families, generator.randint(1, 2)))]
        if generator.random() < 0.4:
            return generator.choice(values)
        return generator.choices(values, k=generator.randint(1, 3))

    values = [*itertools.chain(*families)]
    for _ in range(random_count):
        elements = [{generator.choice("bbbc"): generate_value()} for _ in range(2)]
        values += [generate_datetime(generator), generate_value()]
        values.append(generator.choice([elements, elements, elements[0]]))
    return [{}, *({"a": value} for value in values)]


def generate_tests(generator: random.Random, random_count: int) -> Iterator[JsonObject]:
    """Yields field conditions without their `key`."""
    operators = ["gt", "gte", "lt", "lte"]
    strings = UUIDS + TEXTS + DATES[:2]
    yield from ({"match": {"value": value}} for value in [*INTEGERS, *strings, True, False, 1.0])
    for mode, text in itertools.product(["text", "text_any", "phrase"], TEXTS):
        yield {"match": {mode: text}}
    for operator, bound in itertools.product(operators, [*INTEGERS, *FLOATS]):
        yield {"range": {operator: bound}}
    for text in DATETIMES + [generate_datetime(generator) for _ in range(random_count)]:
        yield {"range": {generator.choice(operators): text}}
    for operator, count in itertools.product(operators, range(3)):
        yield {"values_count": {operator: count}}
    for name, flag in itertools.product(["is_empty", "is_null"], [True, False]):
        yield {name: flag}
    yield from ({name: {}} for name in ["range", "values_count"])
    yield {"match": {"value": 1}, "range": {"gt": 2}}
    yield {"match": {"value": 1}, "values_count": {"gt": 1}}
    families: list[list[Any]] = [INTEGERS[:-2], UUIDS[:5], strings]
    for _ in range(random_count):
        operands = generator.sample(generator.choice(families), generator.randint(0, 3))
        yield {"match": {generator.choice(["any", "except"]): operands}}
    for _ in range(random_count // 4):
        bounds = generator.choices([*INTEGERS, *FLOATS], k=2)
        yield {"range": dict(zip(generator.sample(operators, 2), bounds, strict=True))}
        points = generator.sample(GEO_POINTS, 3)
        yield {"geo_bounding_box": {"top_left": points[0], "bottom_right": points[1]}}
        yield {"geo_radius": {"center": points[0], "radius": generator.choice([0, 1, 1e5, 1e7])}}
        yield {"geo_polygon": {"exterior": {"points": [*points, points[0]]}}}


def generate_cases(generator: random.Random, random_count: int, point_count: int) -> list[Case]:
    cases = [Case("condition", {"has_id": [1, 2, 10**6]}), Case("condition", {"has_vector": ""})]
    for name, key in itertools.product(["is_empty", "is_null"], KEYS):
        cases.append(Case("condition", {name: {"key": key}}))
    cases += [Case("nested", {name: {"key": "b"}}) for name in ["is_empty", "is_null"]]
    for test in generate_tests(generator, random_count):
        kind, key = generator.choice([("nested", "b"), *(("condition", key) for key in KEYS[1:])])
        cases += [Case("condition", {"key": "a"} | test), Case(kind, {"key": key} | test)]

    condition_indexes = [index for index, case in enumerate(cases) if case.kind == "condition"]
    for _ in range(random_count):
        indexes = generator.sample(condition_indexes, 4)
        conditions = [cases[index].body for index in indexes]
        inner, first, second = generator.sample(["must", "should", "must_not", "min_should"], 3)
        body = build_clause(first, [conditions[0], build_clause(inner, conditions[1:3])])
        cases.append(Case("clauses", body | build_clause(second, conditions[3:]), tuple(indexes)))
    cases += [Case("clauses", build_clause(name, [])) for name in ["must", "should", "min_should"]]

    starts = [None, 1, 1.5, 2**53 + 1, 1e19, -1e19, DATES[0], "2024-03-01 12:00:00 UTC"]
    for key in ["a", "a[].b"]:
        cases += [Case("facet", {"key": key}), Case("groups", {"key": key})]
        for direction, start in itertools.product(["asc", "desc"], starts):
            cases.append(
                Case("order_by", {"key": key, "direction": direction, "start_from": start})
            )
    distance = {"geo_distance": {"origin": GEO_POINTS[1], "to": "a"}}
    for point_id, formula in itertools.product(
        range(point_count), ["a", {"datetime_key": "a"}, distance]
    ):
        cases.append(Case("formula", {"key": "a", "id": point_id, "formula": formula}))
    return cases


def build_clause(name: str, conditions: list[JsonObject]) -> JsonObject:
    if name == "min_should":
        return {name: {"conditions": conditions, "min_count": max(len(conditions), 1)}}
    return {name: conditions}
