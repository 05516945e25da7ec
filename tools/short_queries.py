"""Generates the short and misspelled queries that users type into a search box."""

import random
import re
import string

MAX_QUERY_WORDS = 4
MODIFIERS = """red black white blue small large cheap leather wooden cotton wool steel wireless
waterproof electric folding portable kids mens womens vintage organic outdoor travel mini"""
PRODUCTS = """shoes boots sandals jacket dress jeans socks gloves scarf backpack wallet watch
necklace sunglasses headphones speaker charger keyboard monitor laptop camera tripod printer
blender kettle toaster skillet knife mug thermos sofa mattress pillow blanket curtains rug lamp
desk chair bookshelf mirror drill hammer ladder wrench tent hammock bicycle helmet skateboard
dumbbells stroller diapers puzzle doll shampoo lipstick perfume razor toothbrush vitamins coffee
tea chocolate leash aquarium guitar umbrella suitcase candle towel notebook pen grill hose"""


def generate_product_query(generator: random.Random) -> str:
    modifiers = generator.sample(MODIFIERS.split(), generator.randrange(MAX_QUERY_WORDS))
    return " ".join([*modifiers, generator.choice(PRODUCTS.split())])


def shorten_passage(passage: str, generator: random.Random) -> str:
    """Return the first words of at least four letters, or a product query if there are none."""
    words = re.findall("[a-z]{4,}", passage.lower())[: generator.randint(1, MAX_QUERY_WORDS)]
    return " ".join(words) or generate_product_query(generator)


def misspell_text(text: str, generator: random.Random) -> str:
    """Delete, insert, replace or transpose one character of a text of at least three."""
    index = generator.randrange(1, len(text) - 1)
    letter = generator.choice(string.ascii_lowercase)
    first, second = text[index], text[index + 1]
    edit = generator.choice([second, letter + first + second, letter + second, second + first])
    return text[:index] + edit + text[index + 2 :]


def generate_queries(passages: list[str]) -> dict[str, list[str]]:
    """Return one query of each class per passage. Half of each class are product queries."""
    generator = random.Random(1)

    def generate_short_queries() -> list[str]:
        return [
            shorten_passage(passage, generator) if index % 2 else generate_product_query(generator)
            for index, passage in enumerate(passages)
        ]

    return {
        "short": generate_short_queries(),
        "misspelled": [misspell_text(text, generator) for text in generate_short_queries()],
    }
